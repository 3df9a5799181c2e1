from django.db import migrations, models


def create_model(model_name, **fields):
    return migrations.CreateModel(model_name, [("id", models.AutoField(primary_key=True)), *fields.items()])


class Migration(migrations.Migration):
    dependencies = [("auth", "0001_initial")]
    operations = [
        create_model("Tag", name=models.SlugField(unique=True)),
        create_model(
            "Product",
            title=models.CharField(max_length=40, null=True),
            price=models.DecimalField(max_digits=6, decimal_places=2),
            stock=models.PositiveIntegerField(),
            colour=models.CharField(max_length=10, db_index=True),
            tags=models.ManyToManyField("Tag"),
        ),
        create_model(
            "Order",
            buyer=models.ForeignKey("auth.User", models.CASCADE),
            payment=models.CharField(max_length=64),
            created_at=models.DateTimeField(auto_now_add=True),
        ),
        create_model(
            "Item",
            order=models.ForeignKey("Order", models.CASCADE),
            product=models.ForeignKey("Product", models.PROTECT),
        ),
    ]
