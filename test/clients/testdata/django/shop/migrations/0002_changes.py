from django.db import migrations, models


def create_product(apps, _schema_editor):
    apps.get_model("shop", "Product").objects.create(price="19.90", stock=30)


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]
    operations = [
        migrations.RunPython(create_product),
        migrations.AlterField("Product", "title", models.CharField(max_length=200, default="Lamp"), False),
        migrations.AlterField("Product", "price", models.DecimalField(max_digits=10, decimal_places=2)),
        migrations.AddField("Product", "sku", models.CharField(max_length=32, unique=True, null=True)),
        migrations.AddField("Product", "details", models.JSONField(default=dict)),
        migrations.RemoveField("Product", "colour"),
        migrations.AlterField("Order", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Order", "buyer", models.ForeignKey("auth.User", models.CASCADE, null=True)),
        migrations.RenameField("Order", "payment", "payment_reference"),
        migrations.AlterField("Order", "payment_reference", models.CharField(max_length=64, unique=True)),
        migrations.AddField("Order", "is_paid", models.BooleanField(default=False)),
        migrations.AddField("Order", "note", models.TextField(default="")),
        migrations.AddIndex("Order", models.Index(fields=["buyer", "-created_at"], name="by_buyer")),
        migrations.RenameModel("Item", "LineItem"),
        migrations.AddField("LineItem", "quantity", models.PositiveSmallIntegerField(default=1)),
        migrations.AlterUniqueTogether("LineItem", [("order", "product")]),
    ]
